# An example. Put in your own nodes' addresses, and keep the jobs' names, which alerts.yml uses.
global:
  scrape_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: tidegate-allocators
    scheme: https
    # tls_config: {ca_file: ca.crt}  # If the allocators' certificates are from an authority of your own.
    authorization:
      credentials_file: tidegate-read-token  # Holds only the secret.
    static_configs:
      - targets: [a0.example.net:7443, a1.example.net:7443, a2.example.net:7443]

  - job_name: tidegate-servers
    static_configs:
      - targets: [s0.example.net:7480, s1.example.net:7480]

# See docs/ansible.md. `tidegate_region` and `tidegate_nodes` have no default.
tidegate_create_region: false
tidegate_package: ""
tidegate_certificate: ""
tidegate_certificate_key: ""

# The units name these.
tidegate_folder: /etc/tidegate
tidegate_user: tidegate

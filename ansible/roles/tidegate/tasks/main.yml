- name: Find this host's nodes in the region
  ansible.builtin.set_fact:
    tidegate_own_allocators: "{{ tidegate_region.allocators | selectattr('id', 'in', tidegate_nodes) | list }}"
    tidegate_own_servers: "{{ tidegate_region.servers | selectattr('id', 'in', tidegate_nodes) | list }}"

- name: Refuse a node that the region lacks
  ansible.builtin.assert:
    that: tidegate_own_allocators | length + tidegate_own_servers | length == tidegate_nodes | length
    fail_msg: "tidegate_nodes is {{ tidegate_nodes }}, but must list ids of tidegate_region"
    quiet: true

- name: Install the package
  when: tidegate_package != ""
  block:
    - name: Copy the package
      ansible.builtin.copy:
        src: "{{ tidegate_package }}"
        dest: /var/cache/tidegate.deb
        mode: "0644"
      register: tidegate_copied

    - name: Install it
      ansible.builtin.apt:
        deb: /var/cache/tidegate.deb
      when: not (ansible_check_mode and tidegate_copied.changed)

- name: Write the region file
  ansible.builtin.copy:
    content: "{{ tidegate_region | to_nice_json }}\n"
    dest: "{{ tidegate_folder }}/region.json"
    mode: "0644"

- name: Give the allocators their certificates
  ansible.builtin.copy:
    src: "{{ item.source }}"
    dest: "{{ [tidegate_folder, tidegate_region[item.setting]] | path_join }}"
    owner: "{{ tidegate_user }}"
    mode: "0600"
  loop:
    - {source: "{{ tidegate_certificate }}", setting: tls_certificate_file}
    - {source: "{{ tidegate_certificate_key }}", setting: tls_key_file}
  when: tidegate_own_allocators | length > 0 and tidegate_certificate != ""
  diff: false

- name: Make and spread the secrets
  ansible.builtin.import_tasks: secrets.yml

# It never restarts a node, as only one may be away at a time.
- name: Start the nodes
  ansible.builtin.systemd:
    name: "tidegate-{{ kind }}@{{ item.id }}"
    enabled: true
    state: started
  vars:
    kind: >-
      {{ 'allocator' if 'admin' in item else 'wire' if 'wire' in item else
         'attached' if 'attach' in item or 'uplinks' in item else 'server' }}
  loop: "{{ tidegate_own_allocators + tidegate_own_servers }}"
  loop_control:
    label: "{{ item.id }}"
  when: not (ansible_check_mode and tidegate_copied.changed)

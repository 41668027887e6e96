- name: Name the files of the secrets
  ansible.builtin.set_fact:
    tidegate_key_file: "{{ key_file }}"
    tidegate_token_file: "{{ [tidegate_folder, tidegate_region.token_file | default('tokens')] | path_join }}"
    tidegate_keys: "{{ key_file | dirname }}"
  vars:
    key_file: "{{ [tidegate_folder, tidegate_region.key_file | default('cluster.key')] | path_join }}"

- name: Look for the cluster key, and for each server's own
  ansible.builtin.stat:
    path: "{{ tidegate_key_file if item == 'cluster' else tidegate_keys ~ '/' ~ item ~ '.key' }}"
    get_checksum: false
  loop: "{{ ['cluster'] + tidegate_own_servers | map(attribute='id') | list }}"
  register: tidegate_found

- name: Note what this host has
  ansible.builtin.set_fact:
    tidegate_has: "{{ tidegate_found.results | selectattr('stat.exists') | map(attribute='item') | list }}"

- name: Find the hosts that have secrets
  ansible.builtin.set_fact:
    tidegate_is_new: "{{ hosts | selectattr('tidegate_has') | list | length == 0 }}"
    tidegate_sources: "{{ allocators | selectattr('tidegate_has', 'contains', 'cluster') | map(attribute='inventory_hostname') | list }}"
    tidegate_founders: "{{ allocators | map(attribute='inventory_hostname') | list }}"
    tidegate_lacks: >-
      {{ [] if 'cluster' in tidegate_has else
         (['cluster', 'tokens'] if tidegate_own_allocators else tidegate_nodes | difference(tidegate_has)) }}
  vars:
    hosts: "{{ ansible_play_hosts | map('extract', hostvars) }}"
    allocators: "{{ hosts | selectattr('tidegate_own_allocators') }}"

# A host that is down, or left out of the play, must not lead to a second region.
- name: Refuse to go on without the secrets
  ansible.builtin.assert:
    that: not tidegate_lacks or tidegate_sources or (tidegate_create_region | bool and tidegate_founders and tidegate_is_new)
    fail_msg: >-
      No allocator in this play has the region's secrets. Include one that has, or for a new region
      give -e tidegate_create_region=true
    quiet: true

- name: Create the region
  ansible.builtin.command:
    argv: [tidegate, init, --config, "{{ tidegate_folder }}/region.json", --id, "{{ tidegate_own_allocators[0].id }}"]
    creates: "{{ tidegate_key_file }}"
  when: tidegate_is_new and inventory_hostname == tidegate_founders[0]

# A server gets only its own key, which the founder has if it was one of the first.
- name: Copy the secrets to the hosts that lack them
  when: tidegate_lacks and not (tidegate_is_new and ansible_check_mode)
  vars:
    source: "{{ (tidegate_sources + tidegate_founders)[0] }}"
    shared: {cluster: tidegate_key_file, tokens: tidegate_token_file}
  block:
    - name: Read the secrets
      ansible.builtin.slurp:
        src: "{{ hostvars[source][shared[item]] if item in shared else hostvars[source].tidegate_keys ~ '/server-keys/' ~ item ~ '.key' }}"
      delegate_to: "{{ source }}"
      loop: "{{ tidegate_lacks }}"
      register: tidegate_secrets
      failed_when: false
      no_log: true

    - name: Refuse a server that has no key yet
      ansible.builtin.assert:
        that: tidegate_secrets.results | rejectattr('content', 'defined') | list | length == 0
        fail_msg: "{{ source }} lacks a secret of {{ tidegate_lacks }}. A later server gets its key from `tidegate fleet add --keys-to`"
        quiet: true

    - name: Write them
      ansible.builtin.copy:
        content: "{{ item.content | b64decode }}"
        dest: "{{ lookup('vars', shared[item.item]) if item.item in shared else tidegate_keys ~ '/' ~ item.item ~ '.key' }}"
        owner: "{{ tidegate_user }}"
        mode: "0600"
        force: false
      loop: "{{ tidegate_secrets.results }}"
      no_log: true

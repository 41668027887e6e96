"""An Ansible module that makes one group what a task says. See docs/ansible.md."""

import csv
import io
import json
import time
import uuid
from urllib.error import HTTPError
from urllib.parse import quote

from ansible.module_utils.basic import AnsibleModule, env_fallback
from ansible.module_utils.urls import ConnectionError as UrlError, open_url

DOCUMENTATION = r'''
module: tidegate_group
short_description: Creates, replaces or deletes one group of a tidegate region
description:
  - The task states the group's whole plan, in the fields of C(PUT /v1/groups/NAME). It supports check mode.
  - Boosts, suspensions, top-ups and the group's tokens stay as they are.
options:
  name: {description: The group's name., required: true}
  state: {description: Whether it is to exist., choices: [present, absent], default: present}
  plan: {description: The body of the PUT., type: dict}
  endpoints: {description: The allocators' URLs. By default C(TIDEGATE_ENDPOINT)., type: list, elements: str}
  token: {description: A token that may write. By default C(TIDEGATE_TOKEN).}
  ca_file: {description: Vouches for their certificates. By default C(TIDEGATE_CA_FILE)., type: path}
'''

PATIENCE = 20
COLUMNS = ('mode', 'shadow', 'protected', 'ingress_cap', 'egress_cap', 'members', 'ceilings', 'minimums',
           'quota', 'over_quota', 'quota_direction', 'quota_pool')


def call(module, method, path, body=None, allowed=()):
    """Tries the allocators in turn, under one key. An error ends the task, unless its status is allowed."""
    headers = {'Authorization': f'Bearer {module.params["token"]}', 'Idempotency-Key': uuid.uuid4().hex}
    give_up, cause = time.monotonic() + PATIENCE, 'none is named'
    while time.monotonic() < give_up:
        for endpoint in module.params['endpoints']:
            try:
                return json.load(open_url(endpoint.rstrip('/') + path, body, headers, method,
                                          ca_path=module.params['ca_file'], follow_redirects='none'))
            except HTTPError as error:
                if error.code in allowed:
                    return None
                cause = error.read().decode(errors='replace').strip()
                if error.code != 429 and error.code < 500:
                    module.fail_json(msg=f'{endpoint} refused it: {cause}')
            except (OSError, ValueError, UrlError) as error:
                cause = str(error)
        time.sleep(0.2)
    module.fail_json(msg=f'no allocator answered: {cause}')


def as_table(name, plan):
    """The same plan as one row of an import, whose dry run checks it as the region would."""
    def rates(field, noun, unnamed):
        return ' '.join(f'{item["member"]}=' + '/'.join(
            str(item.get(f'{way}_{noun}', unnamed)).replace(' ', '') for way in ('ingress', 'egress'))
            for item in plan.get(field, []))

    row = {'name': name, 'mode': 'strict', **plan, 'members': ' '.join(plan.get('members', [])),
           'ceilings': rates('ceilings', 'cap', 'unlimited'), 'minimums': rates('minimums', 'rate', 'none')}
    text = io.StringIO()
    writer = csv.DictWriter(text, ('name', *COLUMNS))
    writer.writeheader()
    writer.writerow(row)
    return text.getvalue().encode()


def main():
    module = AnsibleModule(
        {'name': {'required': True},
         'state': {'choices': ['present', 'absent'], 'default': 'present'},
         'plan': {'type': 'dict'},
         'endpoints': {'type': 'list', 'elements': 'str', 'required': True,
                       'fallback': (env_fallback, ['TIDEGATE_ENDPOINT'])},
         'token': {'required': True, 'no_log': True, 'fallback': (env_fallback, ['TIDEGATE_TOKEN'])},
         'ca_file': {'type': 'path', 'fallback': (env_fallback, ['TIDEGATE_CA_FILE'])}},
        required_if=[('state', 'present', ['plan'])], supports_check_mode=True)
    name, plan = module.params['name'], module.params['plan']
    path = f'/v1/groups/{quote(name, safe="")}'
    if module.params['state'] == 'absent':
        found = call(module, 'GET' if module.check_mode else 'DELETE', path, allowed=[404])
        if module.check_mode and found and found.get('protected'):
            module.fail_json(msg=f'{name} is protected from deletion')
        module.exit_json(changed=found is not None)
    if unknown := sorted(set(plan) - set(COLUMNS)):
        module.fail_json(msg=f'plan: {unknown[0]}: no such field; it takes {", ".join(COLUMNS)}')
    if not module.check_mode:
        saved = call(module, 'PUT', path, json.dumps(plan))
        module.exit_json(changed=saved['changed'], version=saved['version'])
    try:
        table = as_table(name, plan)
    except (AttributeError, KeyError, TypeError):
        module.fail_json(msg='plan: members, ceilings and minimums are lists, as in the API')
    differences = call(module, 'POST', '/v1/import?dry_run=true', table)['differences']
    module.exit_json(changed=bool(differences), diff={'prepared': ''.join(d['summary'] for d in differences)})


if __name__ == '__main__':
    main()

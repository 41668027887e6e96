"""Keeps making and revoking tokens for the group `metered`, and tries each on every replica."""

import time

from admin import Client
from record import Record

PATH = '/v1/groups/metered'
PATIENCE = 0.3


def play(operator: Client, customer: Client, record: Record) -> None:
    def expect(path: str, wanted: int, when: str) -> None:
        """No answer, as from a replica that is down or cut off, is never wrong."""
        for replica in range(record.allocators):
            customer.give_up = time.time() + PATIENCE
            status, _, _ = customer.call('GET', path, replica=replica)
            record.token_calls += status != 0
            if status not in (0, wanted):
                record.wrong_token_answers.append(
                    f'a{replica} answered {path} with {status} {when}, at {time.time() - record.start:.3f} s')

    while time.time() < record.end:
        status, made, _ = operator.call('POST', f'{PATH}/tokens')
        if status != 200:
            return
        customer.token = made['token']
        expect('/v1/events?last=1', 200, 'for a new token')
        expect('/v1/groups/sold', 403, "for another group's token")
        time.sleep(1)
        if operator.call('DELETE', f'{PATH}/tokens')[0] == 200:
            expect('/v1/events?last=1', 401, 'for a revoked token')

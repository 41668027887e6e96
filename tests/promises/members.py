"""Which caps a flow's packets pay, by the manual's rules for networks, defaults and exempt peers."""

import ipaddress

from record import Change, Flow, Record

Lane = tuple[str, str]  # a group or a ceiling, and a direction
DIRECTIONS = ('egress', 'ingress')


def rank(member: str, address: str, network: int) -> int | None:
    """The member with the lowest rank wins. None if it does not hold the address."""
    prefix, _, own_network = member.removeprefix('default:').partition('@')
    if int(own_network or network) != network:
        return None
    if ipaddress.ip_address(address) not in ipaddress.ip_network(prefix):
        return None
    return 2 * member.startswith('default:') + (not own_network)


def moves(record: Record, flow: Flow, direction: str) -> list[Change]:
    """The changes that gave one end of the flow a group or a ceiling."""
    address = flow.src if direction == 'egress' else flow.dst
    ranked = [(place, change) for change in record.changes
              if change.address and (place := rank(change.address, address, flow.network)) is not None]
    best = min((place for place, _ in ranked), default=0)
    return [change for place, change in ranked if place == best]


def lanes(record: Record, flow: Flow) -> set[Lane]:
    found = {(move.group, direction) for direction in DIRECTIONS for move in moves(record, flow, direction)}
    exempt = {change.group for change in record.changes if change.mode == 'exempt'}
    return set() if any(group in exempt for group, _ in found) else found

"""Checks a record against each promise."""

import multiprocessing
from bisect import bisect_left

import history
import plans
import quotas
import reach
import service
import takeovers
from caps import CapChecks
from evidence import BINDS, HUGE, JOINS, LATE_TIMER, LONGEST_HOLD, LONGEST_HUGE_HOLD
from members import Lane
from record import NEVER, UNLIMITED, Packets, Record
from verdict import Verdict


class Judge(CapChecks):
    def check_uncapped(self) -> None:
        """Packets in no group, or whose caps are always unlimited, all pass a server that is in service."""
        for flow, packets in zip(self.record.flows, self.packets):
            if self.least_cap(flow) != UNLIMITED:
                continue
            for period in self.timeline:
                begin, serving = max(period.begin, self.record.start) + BINDS, period.served | period.headless
                owed = [i for i in range(bisect_left(packets.sent, begin),
                                         bisect_left(packets.sent, period.end - LONGEST_HOLD))
                        if packets.server[i] in serving]
                lost = [i for i in owed if packets.arrived[i] == NEVER]
                self.verdict.totals.update({'no cap, packets scored': len(owed), 'no cap, lost': len(lost)})
                if len(lost) > self.record.overflowed:
                    at = packets.sent[lost[0]]
                    text = f's{packets.server[lost[0]]} lost the first of {len(lost)} packets'
                    self.report_late('no cap', (flow.src, flow.dst), [(at - 1, at, text)], LATE_TIMER)

    def check_roster(self) -> None:
        for server in range(self.record.servers):
            who = (f's{server}', 'roster')
            for begin, end in reach.spans(self.timeline, lambda period: server in period.leaving):
                if (at := self.first_packet(server, begin + BINDS)) < end:
                    self.report('roster', who, at, 'forwarded although drained')
            for begin, end in reach.spans(self.timeline, lambda period: server in period.joining):
                wait = min(end, self.record.end) - begin
                self.verdict.most('longest wait to join, s', wait)
                if wait > JOINS:
                    self.report('joining', who, begin, f'forwarded nothing for {wait:.2f} s although added')

    def check_holds(self) -> None:
        """Between hosts, the paths' own delay is unknown, so this is for one host."""
        frozen = [reach.spans(self.timeline, lambda period: server in period.paused) + [
            (fault.begun, fault.done) for fault in self.record.faults
            if fault.action == 'save_disk' and f's{server}' in fault.nodes
        ] for server in range(self.record.servers)]
        for flow, packets in zip(self.record.flows, self.packets):
            huge = 8 * flow.size * flow.train > HUGE * self.least_cap(flow)
            longest, late = 0.0, []
            limit = LONGEST_HUGE_HOLD if huge else LONGEST_HOLD
            for server, sent, arrived in zip(packets.server, packets.sent, packets.arrived):
                if min(longest, limit) < arrived - sent < NEVER:
                    if not any(begin <= arrived and sent <= end for begin, end in frozen[server]):
                        longest = max(longest, arrived - sent)
                        if arrived - sent > limit:
                            late.append((sent, arrived, f's{server} held a packet {arrived - sent:.3f} s'))
            self.verdict.most(f'longest hold{" of a huge train" * huge}, s', longest)
            for miss in sorted(late, key=lambda miss: miss[0] - miss[1])[:1]:
                self.report_late('hold', (flow.src, flow.dst), [miss], max(LATE_TIMER, longest - limit))

    def check_takeovers(self) -> None:
        for lane, begin, end, most in takeovers.stops(self.record, self.packets, self.lanes_of,
                                                      lambda lane: self.caps(lane, -NEVER, NEVER)):
            self.verdict.most(f'longest stop in a takeover, of those held to {most} s', end - begin)
            if end - begin > most:
                until = max(end, begin + 1)  # A starved host takes the same evidence as for a floor.
                self.report_late('takeover', lane, [(begin, until, f'stopped for {end - begin:.3f} s')])
        for server, at in takeovers.withdrawals(self.record):
            self.report('takeover', (f's{server}', '/readyz'), at, 'not ready')

    def check_order(self) -> None:
        for flow, packets in zip(self.record.flows, self.packets):
            latest, early = [0.0] * self.record.servers, []
            for server, arrived in zip(packets.server, packets.arrived):
                if arrived < latest[server]:
                    early.append(arrived)
                elif arrived != NEVER:
                    latest[server] = arrived
            if early:
                self.report('packets', (flow.src, flow.dst), early[0], f'first of {len(early)} out of order')

    def check_quorum(self) -> None:
        for begin, end in reach.spans(self.timeline, lambda period: period.no_quorum):
            for call in self.record.calls:
                if begin < call.begun and call.done < end and call.status:
                    self.report('majority', (call.key, 'call'), call.begun, f'answered without one: {call}')

    def check_validity(self) -> None:
        record, verdict = self.record, self.verdict
        sent = sum(len(packets.sent) for packets in self.packets)
        verdict.invalid += record.errors
        if record.unsent + record.overflowed > sent / 1000:
            verdict.invalid.append(f'{record.unsent} packets unsent, {record.overflowed} lost at the sink')
        if not any(self.by_server):
            verdict.broken['packets'].append('none arrived')
        saved = sum(call.write and call.status // 100 == 2 for call in record.calls)
        verdict.totals.update({
            'packets sent': sent, 'packets unsent or lost by the checker': record.unsent + record.overflowed,
            'faults and repairs': len(record.faults), 'calls': len(record.calls), 'writes saved': saved,
            'readiness probes': len(record.probes), 'boosts': len(record.boosts),
            "calls with a group's token": record.token_calls,
            'quotas used up': sum(sale.bound != NEVER for sale in record.sales),
            'calls retried': sum(call.attempts > 1 for call in record.calls)})


# Workers inherit this when they fork, which spares copying the record to them.
inherited: list[Judge] = []


def check_inherited(lane: Lane) -> Verdict:
    return inherited[0].check_lane(lane)


def judge(record: Record, packets: list[Packets]) -> Verdict:
    checks = Judge(record, packets)
    inherited[:] = [checks]
    lanes = sorted({lane for flow in record.flows for lane in checks.lanes_of(flow)})
    with multiprocessing.get_context('fork').Pool(3) as pool:
        verdicts = pool.imap(check_inherited, lanes)
        checks.check_validity()
        checks.check_order()
        checks.check_roster()
        checks.check_quorum()
        checks.check_uncapped()
        checks.check_takeovers()
        for server, at, text in service.wrong_readiness(record, checks.timeline):
            checks.report_late('readiness', (f's{server}', '/readyz'), [(at - 1, at, text)])
        if record.one_host:
            checks.check_holds()
        for verdict in verdicts:
            checks.verdict.add(verdict)
    for promise, findings in (('linearizable', history.not_linearizable(record)),
                              ('saved changes', history.lost_changes(record)),
                              ('takeover', takeovers.gaps(record)),
                              ('events', history.wrong_events(record)),
                              ('boosts', plans.wrong_ends(record, checks.timeline)),
                              ('quotas', quotas.wrong_decisions(record, packets, checks.timeline)),
                              ('tokens', record.wrong_token_answers),
                              ('changes go on', service.refusals(record, checks.timeline)),
                              ('status', service.wrong_status(record, checks.timeline, checks.first_packet)),
                              ('packets', (f'{count} {what}' for what, count in record.oddities.items()))):
        for finding in findings:
            checks.verdict.broken[promise].append(finding)
    return checks.verdict

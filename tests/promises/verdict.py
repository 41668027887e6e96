"""What the checks found."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from functools import partial

# The checker's own losses can fake a breach of these. They can only hide a breach of the others.
LOWER_BOUNDS = {'floor', 'safe share floor', 'outage floor', 'room under the cap', 'no cap', 'joining'}
STARVED = ' on a starved host'

# A known issue, which fails no run. A second that is emptier than docs/known-issues.md says is a new failure.
THIN_TRAINS, THIN_TRAINS_LEAST = 'safe share floor in trains', 0.63
KNOWN_ISSUE = 'known issue'


def is_known(promise: str) -> bool:
    return promise.removesuffix(STARVED) == THIN_TRAINS


def all_held(has_known_issue: bool) -> str:
    return f'nothing broke but a {KNOWN_ISSUE}' if has_known_issue else 'every promise held'


@dataclass
class Verdict:
    broken: dict[str, list[str]] = field(default_factory=partial(defaultdict, list))
    invalid: list[str] = field(default_factory=list)
    highs: dict[str, float] = field(default_factory=dict)
    lows: dict[str, float] = field(default_factory=dict)
    totals: Counter[str] = field(default_factory=Counter)

    def most(self, name: str, value: float) -> None:
        self.highs[name] = max(self.highs.get(name, value), value)

    def least(self, name: str, value: float) -> None:
        self.lows[name] = min(self.lows.get(name, value), value)

    def add(self, other: 'Verdict') -> None:
        for promise, findings in other.broken.items():
            self.broken[promise] += findings
        for name, value in other.highs.items():
            self.most(name, value)
        for name, value in other.lows.items():
            self.least(name, value)
        self.totals.update(other.totals)

    def figures(self) -> dict[str, float]:
        return self.highs | self.lows | self.totals

    def exit_code(self) -> int:
        new = {promise for promise in self.broken if not is_known(promise)}
        proved = {promise for promise in new if not promise.endswith(STARVED)}
        if proved - (LOWER_BOUNDS if self.invalid else set()):
            return 1
        return 2 if self.invalid or new else 0

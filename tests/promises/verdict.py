"""What the checks found."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from functools import partial

# The checker's own losses can fake a breach of these. They can only hide a breach of the others.
LOWER_BOUNDS = {'floor', 'safe share floor', 'safe share floor in trains', 'outage floor',
                'room under the cap', 'no cap', 'joining'}
STARVED = ' on a starved host'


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
        proved = {promise for promise in self.broken if not promise.endswith(STARVED)}
        if proved - (LOWER_BOUNDS if self.invalid else set()):
            return 1
        return 2 if self.invalid or self.broken else 0

# A planned stop of over two days left gaps

**Found by** the tester of bills (a model).

**How it showed.** After a stop of three days, 289 intervals kept a gap in every bill.

**Cause.** A server stated only the last two days as idle, as it keeps statements for no longer.

**Fix.** It states the whole stop, as far back as the books reach, and lets no statement expire until a majority has booked its start, or for two days.
A leap of every clock now fills a book with idle intervals, which would have pushed real usage out. So only intervals with recorded seconds count towards a full book. A peer's word of a lost run also had to put more idle time in doubt than the four days that it did.

**Tests.** `UnprovenTimeTest.APlannedStopOfDays*`, `LostRunTest.AllOfALongStop*` and `UnprovenTimeTest.TheIdleTimeOfALeap*`.

**Cost.** 288 small statements for each day of a stop.

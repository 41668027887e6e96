# A group that lived for 50 ms had no bill under its name

**Found by** the tester of packets (a model).

**How it showed.** 18 of 40 such groups got 404 from `usage`, and their bytes were listed under `#SERIAL`.

**Cause.** Books learnt names by comparing views of the groups, which are 100 ms apart.

**Fix.** They also take the names of groups that were created and deleted between two views, from the state's list of departures.

**Tests.** `Billing.AGroupThatLivesForAMoment*`.

**Cost.** None.

# An import dropped a second column of addresses

**How it showed.** A list had IPv4 under `members` and IPv6 under `members_v6`. It imported with no word of that column, and 30 Mbps passed over IPv6 under a cap of 10.

**Cause.** Unknown columns are ignored. The guards looked only for misspelt optional columns, and for notes right after `members`.

**Fix.** `csv/address_columns` looks for an address in every ignored cell. Under a title that means members the file is refused. Any other such column is named in the answer, and by the command.

| weighed | why not |
| --- | --- |
| Take such a column as members | A wrong guess caps and bills addresses that are not the customer's |
| Refuse every such column | Files with gateways, name servers or an address in a note import today, some of them nightly |
| Only name it | A script would go on leaving IPv6 uncapped |

**Tests.** `GroupsFile.RefusesASecondColumnOfMembers`, `GroupsFile.NamesEveryOther*` and `Commands.ImportNamesAnIgnoredColumn*`.

**A second look.** A tester found spellings that still passed in silence, because a word had to parse as a member: `010.000.001.002`, `10.0.1.*`, a port, a zone, braces, a full stop, an en dash and an invisible space.
Any four numbers between dots now count, and an IPv6 address is cut out of whatever surrounds it. The test is `GroupsFile.FindsIgnoredAddressesThatAreNot*`.

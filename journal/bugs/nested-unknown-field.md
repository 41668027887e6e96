# An unknown field was refused for what it held

**How it showed.** `{"labels": {"team": "a"}}` got "is nested too deeply", which suggests that a flatter `labels` would do.

**Cause.** The guard against deep bodies runs during parsing, before anything knows the call's fields, and it allowed no
object outside the lists of ceilings and minimums.

**Fix.** It lets 16 levels and 10,000 nested values through, which cost little memory. The call's reader then names the
field, or the type that it wants.

**Test.** `Api.AnUnknownFieldIsNamedWhateverItHolds`.

# stray-word-is-a-token

**Showed.** A row of dashes in the token file was a write token. Likewise 32 dashes in the key file were a cluster key.

**Cause.** Any lone word was taken for the bare secret that `init` writes.

**Fix.** A lone word counts if it is the first token and has `init`'s form, or is all of the file and has a letter or digit. Otherwise the file is invalid, as for any other bad line. A key needs a letter or digit too.
Allowing a bare secret only as the sole line would have broken files in which operators added named lines below `init`'s.

**Tests.** `TokenFile.AStrayWordIsNoToken`, `Keyring.ARowOfDashesIsNoKey`. `TokenFile.ReadsBothFormsAndKeepsSecretsOutOfErrors` now uses `init`'s form.

**Cost.** A file with another bare secret beside other lines stops an allocator at its start, with the line's number. Write it as `admin write SECRET`.

**Review.** Both tests fail without the fix. Any line of 32 characters with a letter in it is still a cluster key, since a key may be a phrase.

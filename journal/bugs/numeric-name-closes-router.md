# A device named `4` closed the device with that number

**Found by** the tester of routers (a model).

**How it showed.** Nothing was forwarded to `wan0` while a device was named as its index.

**Cause.** nft tries each number as a name first.

**Fix.** Numbers are written with 16 digits, which is longer than any name. They are quoted, or nft drops the zeros.

**Tests.** `test_no_name_of_a_device_is_taken_for_the_number_of_another`.

**Cost.** None.

# O-4702: Ranges of addresses were still saved as single hosts

**Found by** a model that tested the fix of [U-3004](U-3004-a-column-of-masks-gave-single-hosts.md) and had not written it.

**How it showed.** `Range Start,Range End,Customer`, `ip_from,ip_to,customer` and `Address,Prefix,Customer` with `10.0.0.1,16,acme` were saved as /32, so a query by customer listed nobody and was `ok`. In 0.2.0 such files mostly got labels like `10.0.0.255`, which gave the mistake away. Since U-3005's fix the labels looked right.

**Cause.** `MaskColumn` matched only whole headings. Its test of the cells knew no last address, and no length beside an address with host bits.

**Fix.** It also refuses a column whose cells are all addresses from the first one up, if that column comes next or its heading has a word such as `end`. So it does with any valid lengths under a word such as `prefix`.

**Test.** `NamesCsvTest.aFileWithTwoReadingsIsRefusedWithBoth`, beside `aFileWithOneReadingIsTaken`.

**Cost.** Bare hosts that are all followed by higher addresses, such as their gateways, need `/32`. A last address further right under a heading in another language is still left out, with a note.

# O-4701: A later column headed `Name` silently took over a list's labels

**Found by** a model that tested the fix of [U-3005](U-3005-the-second-column-became-the-label.md) and had not written it.

**How it showed.** 0.2.0 read `prefix,tenant,name` by its tenants. After that fix the same import succeeded with the networks' names, so an `ok` answer listed `dmz` and `office` in place of `acme`. `prefix,customer id,customer name` changed likewise.

**Cause.** `NamesCsv.chooseNames` took any one column headed as names are, whatever stood before it. In an inventory, `Name` is as often the network's own.

**Fix.** If a filled column follows the prefixes, only `label` and `customer` overrule it. With a later `name` or `customer name` the file is refused, and the message names both columns.

**Test.** `NamesCsvTest.aFileWithTwoReadingsIsRefusedWithBoth`.

**Cost.** `Prefix,VLAN,Name` needs a heading changed. `prefix,tenant,customer` still changes its reading, as U-3005 asks, and the changelog's upgrade steps now say so.

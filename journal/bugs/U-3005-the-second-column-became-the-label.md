# U-3005: The second column became the label, even beside one headed `Customer`

**Found by** a model that tried the product as a new operator would.

**How it showed.** With `Prefix,VLAN,Customer` two customers both became `100`, and with `Prefix,Status,VRF,Tenant` all became `Active`.

**Cause.** `NamesCsv` took the column after the prefixes before it looked at the headings.

**Fix.** A single column headed `label`, `name` or `customer` counts wherever it is. Otherwise the next column counts only if no later one has a heading and holds text, notes apart. If one does, the file is refused with the columns' names.

**Test.** `NamesCsvTest.aFileWithTwoReadingsIsRefusedWithBoth`, beside `aFileWithOneReadingIsTaken`.

**Cost.** A file whose second column was meant, beside one headed `Name`, read the latter, until [O-4701](O-4701-a-later-column-took-the-labels.md). One with other columns of text needs a heading changed.

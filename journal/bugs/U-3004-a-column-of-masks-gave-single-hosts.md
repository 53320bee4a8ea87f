# U-3004: A list with a column of masks was saved as single hosts

**Found by** a model that tried the product as a new operator would.

**How it showed.** `Acme,203.0.112.0,22,4 Gbps` under `Customer,Network,Mask,limit` was saved as a /32 without a note, so a query listed nobody and was `ok`.

**Cause.** A bare address is a valid prefix, and any column of numbers is a valid column of thresholds.

**Fix.** `MaskColumn` refuses bare addresses beside a column that is headed as masks, lengths or last addresses are, or whose cells are all masks, or all lengths at which the address begins a network. The message names both readings. Joining the two cells would have been one more guess.

**Test.** `NamesCsvTest.aFileWithTwoReadingsIsRefusedWithBoth`, beside `aFileWithOneReadingIsTaken`.

**Cost.** Bare hosts whose numeric labels all happen to be such lengths need a heading `label`, or `/32`.

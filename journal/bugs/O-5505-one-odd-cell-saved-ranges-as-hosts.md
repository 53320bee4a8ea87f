# O-5505: One odd cell had a file's ranges saved as single hosts

**Found by** a model that tested the operator's tools, and had not written them.

**How it showed.** `Range Start,Range End,Customer` with `-` as one row's end was saved with every range as a /32. So were lengths beside one `host`, and a column of counts of addresses.

**Cause.** After [O-4702](O-4702-ranges-were-saved-as-single-hosts.md), a column was an extent only if all of its cells in the first 200 rows were. The evidence ran the wrong way: one cell that said nothing outweighed all that said much.

**Fix.** `MaskColumn` judges only the cells that are numbers or addresses, wherever they are in the file. One mask or last address refuses the file. So do lengths or counts, if they fit their addresses in half of those cells. It also knows wildcard masks, and a last address in any column if it ends a block.

**Test.** `NamesCsvTest.aFileWithTwoReadingsIsRefusedWithBoth` and `aRangeIsFoundBelowAnyNumberOfHosts`, beside `aNumberThatFitsItsAddressByChanceIsNoExtent`. The tester's script passes.

**Cost.** More files of bare hosts need `/32`: those with a higher address in the next column, or with numbers under a heading such as `hosts`. Each cell beside a bare address takes one more match of a pattern.

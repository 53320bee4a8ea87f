# One validator for two forms of a query

**Outcome.** Query text is translated to the JSON form and checked by the same validator, so the two forms cannot drift apart, and a mistake still comes back with its column.

**Problem.** A query arrives as JSON or as text. Two validators would drift apart, and the text form has to say where a
mistake is and how to fix it, which a JSON validator cannot.

**Decision.** Text is translated to the JSON tree and judged by `QueryJson`, like any other request. The translation
remembers which word gave each field, so a complaint about `threshold.share` comes back as a column. The ANTLR grammar
knows only keywords and punctuation; field names, numbers and addresses are all one kind of token. That was reasoned, not
tried both ways: with a token for addresses, `10.0.0/8` is a syntax error at a dot, where now it is "not an address or prefix".

Smaller choices, also reasoned:

- Filters are sorted and merged when read, since measurements are shared only between equal filters. The price is that a
  query may be shown in other words than it was written in.
- Percentages move the decimal point rather than divide, so that text and JSON give the same double. Otherwise
  `query apply` would see differences that are not there.
- `WITHIN` has no default. It decides most of the cost, so nobody should choose it by accident.
- The address library reads octal, wildcards and short forms such as `10/8`. A pattern lets only plain forms reach it.
- A flag test that can never match (`mask` 2, `value` 4) is accepted, because its meaning is defined. An empty list is refused.

**Checked.** `RoundTripTest` prints and rereads 2,000 random queries in both forms. `QueryTextTest` holds 29 mistakes to
their column and suggestion. `language/fuzz` gives Jazzer both parsers, and demands a round trip or a short, printable error.

**What the fuzzer found**, within its first 40 s: Jackson quotes a bad token in its message, control characters included, so
a request could put them on a terminal or in a log. We had cleaned the messages of the text parser and overlooked the
library's. `InvalidQueryException` now cleans every message, and the input is in `language/src/test/corpus`.
After that, `language/fuzz 240` made 1,377,102 runs and found nothing. That is a short run, and its inputs stayed far below
the limit of 4,096 values in a list.

One false alarm: with a 5 s timeout the empty input "hung", which was Jazzer instrumenting classes on a busy machine.

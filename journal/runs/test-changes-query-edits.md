# Tests that changed with query edits

None was deleted, renamed or loosened.

| test | change | why |
| --- | --- | --- |
| `CommandLineIT.applyMakesQueriesMatchAFileWithoutAGap`, `applyTakesOverNoRuleAndLetsItsOwnOverlap` | The file changes the key, where it changed `WITHIN`. The second also checks the dry run | They test replacement by a new query, which only a new key or measure still causes. `anOperatorEditsInPlaceAndKeepsHerNameAndEverybodysRules` covers a new `WITHIN` |
| `AnswerJsonTest.writesWholeNumbersWithoutExponents` | Expects `"version":1` | Every answer states it |

# C-3014: An alert's link, and ordinary searches, found no incident

**Found by** a model that tried the console in Chromium, and had not written it.

**How it showed.** The link of a key of several fields found nothing. Nor did `globex` for `Globex`, `I-13`, an incident's title, or an address of a labelled prefix.

**Cause.** The link joined a key's parts with commas, and incidents join them with spaces. The API compared only exact text.

**Fix.** The link names the key as incidents do. `target` ignores case, takes a title, and finds a label by an address that has it in the newest list. It still matches no part of a word, so that a script for one customer gets no other's.

**Test.** `ConsoleDetailsIT.anAlertOfSeveralFieldsLinksToItsIncident` and `IncidentsTest.aLabelsIncidentIsFoundByItsTitleAndByItsAddresses`.

**Cost.** A search by address builds a list's table once for each version.

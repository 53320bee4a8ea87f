# Y-3202: Edits, even renames, cost a step its keys and its promised accuracy

**Found by** a model that tested history, and had not written it.

**How it showed.** A query with 14,000 steady keys was renamed three times in a minute. The point listed about 10,500, and its `unlisted_upper` was 1.81 million where 1.26 million is promised.

**Cause.** The limit of 50,000 keys was divided by the number of versions, though they held the same keys.

**Fix.** The limit is on a step's different keys. Versions that differ only in name share one total. Others stay apart, since a bound is centred on its version's threshold.

**Test.** `SeriesTest.editsCostAStepNoneOfItsKeys`, with renames and with edits of delta.

**Cost.** A step with many real edits is larger, up to the 5 MB at which it is cut.

**On real processes,** with four cores of a busy machine (a load of 55 to 100 on 32). The point listed all 14,000 keys, with an `unlisted_upper` of 0.52 million.

# H-3803: One operator's list kept all others from submitting

**Found by** a model that tested the API's guards and limits, and had not written them.

**How it showed.** A list's 100,000 labels differed only in characters without width, and eight queries named their visible text. Every other owner's submission then got 503.

**Cause.** That of [H-3802](H-3802-queries-by-customer-stalled-admission.md). Also, one written label could mean any number of labels, and was priced as one.

**Fix.** `LabelLookup` normalizes each label once, which covers lists that are saved already. A new list may have 16 labels with the same visible text.

**Test.** `UnknownLabelsTest.aListWhoseLabelsAllLookAlikeIsRefused`, and `LabelLookupTest`.

**Cost.** One normalization of each label at an import.

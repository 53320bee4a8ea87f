# K-3039. Ranges that an idle network admitted were degraded

**Not a bug.** A model that read the record noticed that it did not say whether nine degraded ranges were inside their envelopes.

It was tried again in virtual time. Twelve ranges `/16..32` at 0.2% within 5% were admitted while `backbone`, seed 5, was idle, and its traffic then began. Each of three epochs had two or three `degraded` answers, and none was inside its envelope. One in each epoch was printed: over 920 MB against 87 kB.
That is what the contract says of an idle network. No test was added.

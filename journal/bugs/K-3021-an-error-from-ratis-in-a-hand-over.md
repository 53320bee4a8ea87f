# K-3021. A leader logged `available = -2 < 0` while it handed over the lead

**Not reproduced.** A model that checked the promises saw it once, on a host that withheld most of its cores. The leader went on.

**What was tried.** Three real processes changed their leader 250 times in 100 s, amid 75,000 appends through all three, on a busy machine. No node logged an error, and every append was saved.

**The likely cause,** from Ratis 3.3.0's bytecode. A leader that steps down closes its semaphore of pending requests, which leaves a count of minus those that are open. An entry that is applied at that moment releases its permit, and trips an assertion on that count.
That one request then gets no reply. `LeaderRequests` sends each open request again as soon as the leader or the term changes, so by this reading nothing is lost or delayed. Nothing was changed.

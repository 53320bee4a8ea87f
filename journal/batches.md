# Batches: many queries, one log entry

## The problem

Submitting the 500 queries of the standard mix to 4,000 switches took 21 to 30 s from eight clients. Each 201 waits for two commits and for every switch to confirm the query.
A home sends a switch of such a fleet at most one urgent plan in 250 ms, so eight clients could not pass 32 queries a second, however fast admission was.

## The design

The coordinator copies the saved queries into a `BatchDraft`. It assesses each query against the draft, and applies it there with the state machine's own `submit`.
So quotas, size limits, names and shared measurements come out as they would singly, and no rule is written twice. Admission is forked for the draft, so its plans reach no other caller.

One `SubmitBatch` entry then carries every claim. The log checks each as it does a single one, but charges it nothing for the batch's earlier queries, which it was priced beside.
It stops at the first that does not go as drafted, and the coordinator drafts the rest again.

| question | choice | what lost, and why (by reasoning, unless a run is named) |
| --- | --- | --- |
| Price side by side, or in order? | In order. | Side by side, queries that share a measurement each pay for it, and none knows of the others near a full plan. The results would not be those of single requests. |
| Go on after a claim fails? | Stop. | A later query may have been spared the cost of the failed one's measurement. |
| What does the log remember? | How many were decided, and the first number. | An outcome for each query, times the 20,000 requests remembered, is gigabytes. |
| One key for all? | Each query's key is derived from it, and its receipt has the batch's digest. | A record of the batch would need its own retention, and could not finish a batch that was half saved. |
| Always one entry? | One for each second of assessing, or each MB. A lost race quarters the next draft. | Every raised envelope spoils a draft, and one can come each epoch. The limit also bounds the time that the entry takes the log's thread. |
| A refusal, when room has since been freed? | It stands. It was true at a moment while the client waited. | With a cancel every second, no draft would get past its first refusal. |

## What failed

**Six batches at one coordinator.** `ScenariosIT` does that, and on three cores one batch got no reply in 32 s. On an idle network an envelope depends on how many queries stand, so each batch spoiled the others' drafts. They now take turns.

That alone made it worse: four batches got no reply. Attempts that had timed out still took their turn, made a draft and dropped it, on threads that had just been given a low priority.
The client is now looked for before a draft, a finished draft is saved regardless, and the priority is as before.

**The wait for the switches** was 1.5 s whatever was sent. After that the first epoch was fixed with or without them. A batch sends the whole mix at once, to every switch, so the wait now grows with the bytes (`PlanDelivery.queriesSendingMs`). This was found by reading.

## Result

On recorded `wide`, with 4,000 switches enrolled and a quiet machine of 32 cores, the 495 recorded queries were admitted in 1.5 s. That was one run.
A recorded run submits before its switches connect, so the figure includes neither pricing on traffic nor delivery.
With live switches, which has both, 497 were admitted in 2.8 s, also in one run. The p99 of a single submission was not measured apart.

## Tests

`BatchesTest` compares every status, body and audit entry with those of single requests to another cluster. It also has retries, lost replies, a race for the last room, and quotas.

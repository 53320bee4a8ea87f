# The console says what it knows

An operator's trial of `d24b93b8` in Chromium found ten places where the console lost something, or showed something false. The earlier browser tests
used the lab's unlimited token and a healthy webhook, which hid several. The new ones sign in as an ordinary operator.

| fault | cause | choice, and what was rejected |
| --- | --- | --- |
| "Use dst_ip" turned `dst_pi/24` into `dst_ip` | The mistake covered the whole token, and the suggestion only its start | The parser suggests the whole token. A fix in the page would have left other clients wrong |
| Editing a copy and cancelling lost the rules | There was no edit | **Edit** uses `PATCH`, on a fresh read of the query. The cancel dialog lists the rules. A past answer is shown against the version that it answered |
| No offer could be taken | Offers ignored the quota | They are priced within it, and are also shown for a query that is only over its quota |
| A CSV had no units, time, query or missing switches | | Columns at the end of each row. Comment lines would break readers, and get lost when rows are pasted |
| Another tab stayed signed in | A remembered token was also in the first tab's own storage | It is kept in one place, and a sign-out is broadcast |
| "Nothing is firing" while a webhook failed | The list was of delivered alerts | [Rules are followed ahead of delivery](alerts-catch-up.md#alerts-that-nobody-accepts) |
| Changing a URL dropped the bearer token | `PUT` replaces everything | `keep_bearer_token`, for the same server only. Keeping it for any URL would let an administrator read a secret that nobody may see. Keeping it by default would change what `PUT` means |
| A past epoch's link showed another key and revision | Only clicks wrote them to the address | The address follows what is shown. The page itself still takes new revisions; one that is opened from the link stays |
| A key with a full stop was "at most 27 Mbps"; switch 99 was switch 9 | A key that no answer can list looks like a quiet one | The page checks the key against the query's fields, and a label against its list. A 400 from the API was rejected: streams take `key` across queries, and such a key is documented to match nothing |
| "1 of 3" with every coordinator dead | The last status stayed | A round in which nobody answers marks all as unreachable |

The list of firing alerts was newest first, and 58 keys near the threshold pushed a flood off it. It is now ordered by the ratio to the threshold.

Cross-origin requests did not allow `PATCH`, so an edit would have failed after the page had moved to another coordinator. That was found by reading.

## Metrics without a token

`/metrics` stays open, since scrapers and the contract expect that. Every label's values come from a fixed set in the code, except the names of switches' own event counters.
`MonitoringIT` gives every nameable thing a marked name, and finds none of them there. The whole network's traffic volume is public to whoever reaches the port.

Certificates' expiry is one series for each of the coordinator's own, and one for the first among its connected switches. A series for each switch would be 4,000 from every coordinator.
The dates are those of the certificates in use, not of the files, so a rotation without a restart keeps the alert firing.

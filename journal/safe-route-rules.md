# Safe rules for routes

All options here were weighed by reasoning, and only the chosen ones were built. They added 374 lines to the product, and removed 126.

## Who decides what is dropped

`mitigate` obeys one owner's rules, but whoever owned a rule's query or list could change what it fired on ([A-822](bugs/A-822-query-owner-steers-anothers-routes.md)). The first fix judged each edit, and refused those that could list more keys. It refused harmless ones too ([A-883](bugs/A-883-needless-refusal-of-edits.md)), and could not cover lists: a new customer widens a rule just as a hostile entry does, so every import from a timer would have failed.

Now the rule's owner must own the query and its lists, so there is nothing to judge. Shares and limits, which the guide only warned of, are refused in the same place.

| for stored rules that do not comply | verdict |
| --- | --- |
| Stop their routes, or hold them for approval | The next attack gets through, and nobody learns of it until then. |
| Only refuse to finish the upgrade | They stay steerable until someone acts, and a restored backup brings them back. |
| Give the query or list to the rule's owner | It takes them from a colleague, whose imports then fail for good. |
| **Keep their routes, refuse the other owners' changes, mark them in `alert list`, and refuse to finish the upgrade** | Chosen. An import can fail, but only under such a rule, and its error names the rule. |

A stored rule on a share keeps working, and does not hold up the upgrade. An edit is refused only for a fault that it adds, and a destination's rules are checked only when its kind changes. Otherwise one old rule would have prevented a change of `mitigate`'s secret.

The coordinators cannot tell a `mitigate` that was set up as an Alertmanager. So alerts to that kind say why their rule would have been refused, and `mitigate` holds those routes for approval. At first they named only other owners ([A-1202](bugs/A-1202-undeclared-mitigate-obeys-a-share.md)).

A threshold that admission chose is [refused too](bugs/A-1201-chosen-threshold-drives-routes.md).

## A flood on one host

This section and the next describe a design that [evidence from the same epochs](evidence-for-wide-routes.md) has replaced.

With rules for hosts and for /20s, a flood on one host [discarded the /20](bugs/A-1001-host-flood-drops-a-prefix.md).

| option | verdict |
| --- | --- |
| Subtract the hosts' traffic from the prefix's | Exact only if both queries have one measure, filter and window, and leases carry figures that are a minute old. |
| Refuse rules for prefixes | It ends automatic defence against spread floods. |
| Refuse the prefix while a host's route stands | When a host's short hold-down ends, the prefix's long one would announce it, after the flood. One host that fired late would also lift a real spread flood's route. |
| **Hold the prefix for approval, for its alert's whole life, if a part of it fired no later** | Chosen. It errs towards dropping less, and a person can overrule it. |

As first built, that left a prefix's route standing if its alert came first, or began one epoch sooner. [A-1203](bugs/A-1203-prefix-fires-before-its-host.md) has the options for that, and [A-1303](bugs/A-1303-window-drops-a-prefix-for-its-host.md) those for windows. [A-1305](bugs/A-1305-more-ways-to-a-wider-route.md) covers the order of an epoch's answers, and a restart of `mitigate`. [A-1306](bugs/A-1306-host-inside-a-listed-prefix.md) says whose run a range's key may continue.

## One rule for waiting

Three fixes had each lengthened a rule's wait for one more case, and [four more were found](bugs/A-1304-prefix-does-not-outwait-every-part.md). The wait now belongs to a key. A prefix waits for the window and the wait of every rule of its owner that can list a part of it, and only the epochs in which those rules were watching count.
Each step of that goes to a longer prefix, so rules cannot wait for each other in a circle. A range is no special case, since its wider keys wait for its own longest ones.

| option, weighed by reasoning | verdict |
| --- | --- |
| Count a range as a rule for its longest length | Its /16s would no longer wait for a rule on /20s. With one wait for each rule, one of the two always goes first wrongly. |
| Wait for the quickest rule of each length, as before | That rule may have another filter or a higher threshold, and never list the host. |
| Hold a prefix until the narrower rules have read its epoch | One stuck query would stop other routes' renewals, and `mitigate` would still take the host's alert for a later flood. |
| Let every length of a range wait for the next | A /16 would wait for 16 windows. So a range's key waits only for a range's longest prefixes. |
| **A wait and a first epoch for each key** | Chosen. `mitigate` and the saved state are unchanged. |

| first route, in answers that list the key | before | now |
| --- | --- | --- |
| a host, by `dst_ip/16..32 OVER 1m` | 13 | 1 |
| a wider key of that range | 13 | 13 |
| a /24 of another rule, beside that range | 1 | 25 |
| a /24, beside hosts both with and without `OVER 1m` | 2 | 13 |

The last two rows are the cost. An owner who wants a quick route for spread floods must give the rules for hosts no long window or `--for`.

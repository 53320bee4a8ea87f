# C-4209: `query edit --threshold` dropped every customer's limit, or `OF matched`

**Found by** a model that tested the clients and had not written them.

**How it showed.** The help's own example turned `dst_ip@customers.limit ELSE 10 Gbps` into `12 Gbps`, with no warning.

**Cause.** The option was parsed alone, and the API replaces a threshold whole.

**Fix.** The command keeps the parts that the option does not name. It refuses a share or `auto` in place of limits by label.

**Test.** `EditCommandTest`.

**Cost.** Removing the limits or the floor takes the whole query.

# K-3056. The guarantees said that only what no node can know was excepted

**Fixed,** with [K-3055](K-3055-the-readme-hid-open-bugs.md), which has the cause and the fix.

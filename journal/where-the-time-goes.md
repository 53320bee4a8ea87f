# Where the time goes

## The question

Recorded `kestrel` in three sites takes 0.56 s when smooth and 1.2 to 1.5 s when rough, but the roughness is a model that was fitted to `2fe60105`. The short merge has never met real switches.
Their generators need about 200 cores in a storm, so one machine cannot say:

1. With real switches in three sites 90 ms apart, which phase takes the time, and do the machines compute, send or wait in it?
2. Does a storm's epoch have every switch, and if not, was the seal made late or read late?
3. What do a site's loss, its return and the death of two coordinators cost?

With 32 machines for the switches, those were 92% busy in a storm. So the smallest cluster that answers has 40 for them, 5 for the coordinators and one for the clients.

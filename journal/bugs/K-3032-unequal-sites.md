# K-3032. Admission assumes that aggregators take equal shares

**Open.** Found by a model that read the project's record and had not written the code. In sites of two, two and one with equal traffic, the lone aggregator has a third of the reports. If a site of two is lost it may have two thirds, where admission allows for a third. No late answer has been traced to that.

We priced it by hand, for five coordinators of eight cores:

| reports an epoch, in millions | |
| --- | ---: |
| what the links carry, which binds today. After two failures every survivor gets every report, so shares do not change it | 312 |
| what may be reserved for the merge, with equal shares | 433 |
| the same, if one has two thirds | 217 |
| what the mix reserves on `kestrel` (seed 735119) | 205 |

So the mix would still be admitted, narrowly. But the same figure is where the tuner sheds load, and a storm of three times the traffic is about 307. So it would degrade answers in every storm, with all sites up, to be on time in one with a site lost.
That was not built. The right change has the tuner follow the shares that the view has now, and admission the switches that each site really has. The catalog does not know those.

`AdmissionSettingsTest.whatIsReservedInSitesOfTwoTwoAndOneFitsTheLoneAggregator` is marked.

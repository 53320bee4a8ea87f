package org.highwater.aggregation.merge;

import org.highwater.wire.frame.EpochTrailer;

/** A switch whose reports of an epoch are whole, and how it measured them. */
record Contributor(int device, EpochTrailer seal) {}

/** The sketches by which a merge finds its candidate keys, and how they are shaped and laid out. */
package org.highwater.aggregation.sketch;

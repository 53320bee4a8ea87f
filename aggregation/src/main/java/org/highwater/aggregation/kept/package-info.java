/** What a merge keeps of its counts, so that a revision reads and sends only what is new. */
package org.highwater.aggregation.kept;

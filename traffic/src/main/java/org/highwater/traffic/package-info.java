/** Where a switch's records come from: files, pipes and UDP. Start at {@code Sources}. */
package org.highwater.traffic;

/**
 * The XDP program that digests a card's frames, and the rings that it writes to. Start at {@code
 * DigestProgram}.
 */
package org.highwater.traffic.xdp;

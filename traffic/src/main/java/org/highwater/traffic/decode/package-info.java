/** What the decoders share. */
package org.highwater.traffic.decode;

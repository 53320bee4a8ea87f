/** Connections that carry reports and control messages, and their form over TLS. */
package org.highwater.wire.link;

/** A node's credentials, and who a certificate speaks for. */
package org.highwater.wire.tls;

/** A switch's TLS connections, and the certificate that they are made with. */
package org.highwater.agent.link;

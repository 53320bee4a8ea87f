/** Makes a cluster's certificates and its first token. */
package org.highwater.identity;

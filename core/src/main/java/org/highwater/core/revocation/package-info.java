/** The authority's revocations of certificates, which every node keeps and passes on. */
package org.highwater.core.revocation;

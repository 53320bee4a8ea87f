/** Tokens' secrets, and how often each may call. */
package org.highwater.coordinator.access;

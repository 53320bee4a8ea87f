/** Tokens' and destinations' secrets, and how often each token may call. */
package org.highwater.coordinator.access;

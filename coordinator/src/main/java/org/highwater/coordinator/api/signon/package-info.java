/** Sign-on by OpenID Connect. */
package org.highwater.coordinator.api.signon;

/** Epochs, and the clock that is passed in wherever time matters. */
package org.highwater.core.time;

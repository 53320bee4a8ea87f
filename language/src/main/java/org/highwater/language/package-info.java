/** Queries as text. Start at {@code QueryText}. */
package org.highwater.language;

/** Encodes messages, plans and statistics messages. */
package org.highwater.wire.codec;

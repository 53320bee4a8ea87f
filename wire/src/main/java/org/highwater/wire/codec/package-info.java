/** Encodes messages, plans and censuses. */
package org.highwater.wire.codec;

/** The packed format in which reports travel. */
package org.highwater.wire.frame;

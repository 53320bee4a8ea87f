/** The running build's version. */
package org.highwater.wire.build;

/** Writes files so that they survive a power loss. */
package org.highwater.wire.disk;

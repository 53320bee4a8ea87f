/**
 * Decides when a coordinator that cannot trust its disk may vote again. docs/recovery.md has the
 * argument.
 */
package org.highwater.consensus.recovery;

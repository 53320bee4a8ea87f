/** Commands for alert rules and their destinations. */
package org.highwater.cli.alert;

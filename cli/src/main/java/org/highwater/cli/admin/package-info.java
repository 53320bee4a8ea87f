/** Commands for tokens, members, backups and the audit log. */
package org.highwater.cli.admin;

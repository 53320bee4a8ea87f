/** Commands that issue and revoke certificates. */
package org.highwater.cli.cert;

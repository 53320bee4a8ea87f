/** What every command that calls the API shares. */
package org.highwater.cli.remote;

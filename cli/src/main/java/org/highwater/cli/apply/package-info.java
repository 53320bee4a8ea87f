/** What {@code query apply} keeps in files beside queries: lists, destinations and alert rules. */
package org.highwater.cli.apply;

/** Commands that add, show, watch and cancel queries. */
package org.highwater.cli.query;

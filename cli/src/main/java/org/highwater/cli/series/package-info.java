/** The commands that read a kept query's series. */
package org.highwater.cli.series;

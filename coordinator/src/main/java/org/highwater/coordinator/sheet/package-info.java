/** Reads the tables that people save from spreadsheets, for the API and the command line alike. */
package org.highwater.coordinator.sheet;

/** The lab's commands. They read options; the work is in the lab module. */
package org.highwater.cli.lab;

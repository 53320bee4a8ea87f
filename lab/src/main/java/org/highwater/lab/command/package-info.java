/** The lab's commands. They read options; the work is in the lab's other packages. */
package org.highwater.lab.command;

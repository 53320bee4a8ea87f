/** An unhealthy fleet of real processes, and the watch on its backlogs. */
package org.highwater.lab.backlog;

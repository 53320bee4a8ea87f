/** Shows where the time goes between an epoch's close and its answers. */
package org.highwater.lab.timeline;

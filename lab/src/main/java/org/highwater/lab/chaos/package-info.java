/** Puts a real cluster through faults, while clients record what they see. */
package org.highwater.lab.chaos;

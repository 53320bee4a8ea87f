/** Which of the switches' statistics admission goes by, and when it reads them. */
package org.highwater.admission.stats;

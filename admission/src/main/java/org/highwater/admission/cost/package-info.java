/** What a query would take of each budget, at each switch, under the estimated traffic. */
package org.highwater.admission.cost;

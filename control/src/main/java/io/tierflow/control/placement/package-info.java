/** Decides where replicas, preferred leaders and slots belong. Pure functions of the state. */
@NullMarked
package io.tierflow.control.placement;

import org.jspecify.annotations.NullMarked;

/** DMN decisions: dmn-scala's parser and evaluators on Tierflow's metered FEEL. */
@NullMarked
package io.tierflow.bpmn.decision;

import org.jspecify.annotations.NullMarked;

/** Parsing and validation of BPMN XML. Internal to the compiler. */
@NullMarked
package io.tierflow.bpmn.xml;

import org.jspecify.annotations.NullMarked;

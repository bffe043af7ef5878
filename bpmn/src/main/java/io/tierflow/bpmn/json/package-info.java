/** Variable documents as raw UTF-8 JSON slices. */
@NullMarked
package io.tierflow.bpmn.json;

import org.jspecify.annotations.NullMarked;

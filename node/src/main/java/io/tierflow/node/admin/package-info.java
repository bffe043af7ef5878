/** The operator API. */
@NullMarked
package io.tierflow.node.admin;

import org.jspecify.annotations.NullMarked;

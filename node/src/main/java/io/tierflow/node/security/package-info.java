/** TLS, bearer tokens and the rights that they grant. */
@NullMarked
package io.tierflow.node.security;

import org.jspecify.annotations.NullMarked;

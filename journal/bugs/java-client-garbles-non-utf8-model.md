# The Java client garbles a model that is not in UTF-8

**Found by** an independent test of 0.4.0.

**Symptom.** The XML of a model in ISO 8859-1 or UTF-16 came back without its umlauts.

**Cause.** The node sent the stored bytes, and the client decodes them as UTF-8.

**Fix.** The JDK's transformer converts such a document, with its declaration. A document in UTF-8 keeps its bytes.
My first fix read the encoding with StAX, which refuses names such as `utf8` that the deployment accepts; an independent test got 500. Both now use one parser.

**Cost.** A converted document can differ in white space and quotes, and lacks the comments outside its root. Each request parses the document.

**Test.** `HistorySearchTest.returnsAModelOfAnyEncodingInUtf8`.

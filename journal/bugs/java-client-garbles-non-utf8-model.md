# The Java client garbles a model that is not in UTF-8

**Found by** an independent test of 0.4.0.

**Symptom.** The XML of a model in ISO 8859-1 or UTF-16 came back without its umlauts.

**Cause.** The node sent the stored bytes, and the client decodes them as UTF-8.

**Fix.** The JDK's transformer converts such a document, with its declaration. A document in UTF-8 keeps its bytes.

**Cost.** A converted document can differ in white space and quotes.

**Test.** `HistorySearchTest.returnsAModelOfAnyEncodingInUtf8`.

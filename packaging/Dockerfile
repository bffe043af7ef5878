# The build context is the unpacked release tarball. See docs/kubernetes.md.
FROM eclipse-temurin:25-jdk-noble

# The scripts of the Helm chart call the Kubernetes API with curl and jq.
RUN apt-get update \
 && apt-get install --yes --no-install-recommends curl jq \
 && rm -rf /var/lib/apt/lists/* \
 && useradd --uid 10001 --user-group --home-dir /var/lib/tierflow tierflow \
 && install --directory --owner 10001 --group 10001 /var/lib/tierflow

COPY bin /opt/tierflow/bin
COPY config /opt/tierflow/config
COPY lib /opt/tierflow/lib
COPY LICENSE /opt/tierflow/
ENV PATH=/opt/tierflow/bin:$PATH
# A restart that costs a group its majority stalls clients for as long as the start takes.
RUN tierflow node train

USER 10001:10001
WORKDIR /var/lib/tierflow
EXPOSE 26500 26501 26502
ENTRYPOINT ["tierflow"]
CMD ["--help"]

// A gRPC worker of @camunda8/sdk with TLS. Arguments: GRPC_ADDRESS PKI_DIRECTORY JOB_TYPE AWAITS_TOPOLOGY.
// It streams if JOB_TYPE is "stream", and prints "completed KEY" for each job.
const fs = require('fs');
const { Camunda8 } = require('@camunda8/sdk');

const [address, pkiDirectory, type, awaitsTopology] = process.argv.slice(2);
const client = new Camunda8({
  ZEEBE_GRPC_ADDRESS: address,
  CAMUNDA_AUTH_STRATEGY: 'BEARER',
  CAMUNDA_OAUTH_TOKEN: fs.readFileSync(`${pkiDirectory}/client.token`, 'utf8').trim(),
  CAMUNDA_CUSTOM_ROOT_CERT_PATH: `${pkiDirectory}/ca.crt`,
}).getZeebeGrpcApiClient();

async function handleJob(job) {
  const acknowledgement = await job.complete({});
  console.log(`\ncompleted ${job.key}`);
  return acknowledgement;
}

async function runWorker() {
  if (awaitsTopology === 'true') {
    await client.topology();
  }
  if (type === 'stream') {
    await client.streamJobs({ type, worker: 'worker', timeout: 60_000, taskHandler: handleJob });
  } else {
    client.createWorker({ taskType: type, taskHandler: handleJob });
  }
}

runWorker();

// Polls once over REST with @camunda8/sdk, and prints the number of jobs or the error.
// Argument: the job type. The environment has the address.
const { Camunda8 } = require('@camunda8/sdk');

new Camunda8({ CAMUNDA_AUTH_STRATEGY: 'NONE' })
  .getCamundaRestClient()
  .activateJobs({ type: process.argv[2], worker: 'sdk', timeout: 60_000, maxJobsToActivate: 2 })
  .then(
    (jobs) => console.log(`\nreceived ${jobs.length} jobs`),
    (error) => console.log(`\nfailed: ${error.message}`),
  );

# Each run of the check of the promises

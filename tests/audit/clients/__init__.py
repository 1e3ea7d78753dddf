"""Each function here is one turn of a client, and takes the trial first."""

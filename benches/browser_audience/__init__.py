"""Real browser peers among native viewers, behind kernel shapers, NATs, delay and loss."""

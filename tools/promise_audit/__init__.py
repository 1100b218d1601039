"""Checks the four promises through the command line and the player interface alone."""

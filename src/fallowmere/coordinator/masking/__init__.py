"""The coordinators as key holders of masked rounds: keys, openings, the seal and the release."""

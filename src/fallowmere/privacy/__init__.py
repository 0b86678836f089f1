"""What a bank does so that its uploads reveal neither its labels nor its category values."""

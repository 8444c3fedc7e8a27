# The CPU that a file costs

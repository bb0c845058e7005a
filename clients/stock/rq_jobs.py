"""The job that rq's workers run."""


def note(path, number):
    with open(path, "a") as done:
        print(number, file=done)
    return number
